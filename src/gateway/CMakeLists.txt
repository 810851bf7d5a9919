find_package(prometheus-cpp CONFIG REQUIRED)
find_package(simdjson REQUIRED)
find_package(ZLIB REQUIRED)
twinfer_add_module(gateway SHARD_COUNT 4
                   LIBRARIES twinfer_client twinfer_storage nlohmann_json::nlohmann_json
                             prometheus-cpp::core absl::strings dcmnet dcmsr dcmtls
                   TEST_LIBRARIES twinfer_client_testing)
target_link_libraries(twinfer_gateway PRIVATE absl::time simdjson::simdjson ZLIB::ZLIB)
target_compile_definitions(twinfer_gateway PRIVATE TWINFER_VERSION="${PROJECT_VERSION}")

# The status page and the OpenAPI file are compiled into the program.
foreach(asset page/page.html page/page.css page/page.js page/statistics.js page/icon.svg openapi.json)
  cmake_path(GET asset FILENAME file_name)
  string(MAKE_C_IDENTIFIER ${file_name} variable)
  file(READ http/${asset} ${variable})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS http/${asset})
endforeach()
configure_file(http/assets.h.in gateway_assets.h @ONLY)
target_include_directories(twinfer_gateway PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
