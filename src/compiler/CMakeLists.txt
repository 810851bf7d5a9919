find_package(Eigen3 REQUIRED)
# Only the message classes: the checker of ONNX 1.12 rejects current files.
find_library(ONNX_PROTO_LIBRARY onnx_proto REQUIRED)
add_library(twinfer_onnx INTERFACE)
target_compile_definitions(twinfer_onnx INTERFACE ONNX_NAMESPACE=onnx ONNX_ML=1)
target_link_libraries(twinfer_onnx INTERFACE ${ONNX_PROTO_LIBRARY} protobuf::libprotobuf)
find_library(CSV_LIBRARY csv REQUIRED)
twinfer_add_module(compiler LIBRARIES twinfer_protocol twinfer_onnx Eigen3::Eigen ${CSV_LIBRARY}
                   TEST_LIBRARIES twinfer_base_testing)
target_compile_options(twinfer_compiler PRIVATE -Werror=switch)  # A switch must handle every NodeKind.
target_compile_definitions(twinfer_compiler PRIVATE TWINFER_VERSION="${PROJECT_VERSION}")
# Each includes itself.
set_source_files_properties(float_kernels.cc matrix_product.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
