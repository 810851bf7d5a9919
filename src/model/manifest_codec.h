// Conversion between a Manifest and proto/model.proto.
#pragma once

#include "base/buffer.h"
#include "model.pb.h"
#include "model/manifest.h"

namespace twinfer::model {

wire::Manifest encode_manifest(const Manifest& manifest);

// Also validates the manifest.
Result<Manifest> decode_manifest(const wire::Manifest& message);

// Refuses unknown fields, since ignoring a newer compiler's field could change a result.
Status parse_strictly(Bytes bytes, google::protobuf::Message& message);

}  // namespace twinfer::model
