find_package(Boost 1.81 CONFIG REQUIRED)
twinfer_add_module(transport LIBRARIES twinfer_config twinfer_wire OpenSSL::SSL
                   TEST_LIBRARIES twinfer_base_testing twinfer_identity_testing)
target_link_libraries(twinfer_transport PRIVATE Boost::headers)
# Asio 1.22 detects aligned_alloc depending on the order of includes, so one file could free another's memory with the
# wrong function.
target_compile_definitions(twinfer_transport PUBLIC ASIO_DISABLE_STD_ALIGNED_ALLOC)
set_source_files_properties(http_client.cc http_listener.cc PROPERTIES COMPILE_DEFINITIONS
                            BOOST_ASIO_DISABLE_STD_ALIGNED_ALLOC)
# Clang 14 cannot assemble a coroutine with UBSan's function type prologue ("Cannot represent a difference across
# sections").
set_source_files_properties(http_listener.cc PROPERTIES COMPILE_OPTIONS $<$<CXX_COMPILER_ID:Clang>:-fno-sanitize=function>)
# Their linux/tcp.h conflicts with netinet/tcp.h.
set_source_files_properties(tcp_path.cc tcp_path_test.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
