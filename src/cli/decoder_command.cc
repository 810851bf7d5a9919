// twinfer decoder: the child process of imaging::DecoderPool.
#include "cli/command.h"
#include "imaging/decoder_pool.h"

namespace twinfer::cli {

void add_decoder_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("decoder", "Decode images for a parent process (internal)");
  command.group("");
  command.footer("Example:\n  twinfer infer scan.dcm --cluster cluster.toml --model chest  # Starts its own decoders");
  set_action(command, imaging::serve_decoder_requests);
}

}  // namespace twinfer::cli
