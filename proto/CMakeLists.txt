# proto/<name>.proto is included as "<name>.pb.h".
file(GLOB proto_files CONFIGURE_DEPENDS *.proto)
add_library(twinfer_proto STATIC ${proto_files})
protobuf_generate(TARGET twinfer_proto)
set_target_properties(twinfer_proto PROPERTIES UNITY_BUILD OFF)  # The generated sources repeat static names.
target_include_directories(twinfer_proto SYSTEM PUBLIC ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(twinfer_proto PUBLIC protobuf::libprotobuf)
