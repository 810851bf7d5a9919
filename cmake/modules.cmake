# twinfer_add_module(<name> [LIBRARIES ...] [TEST_LIBRARIES ...] [SHARD_COUNT <n>] [NO_UNITY_BUILD])
# builds the current directory:
#   testing/*.cc    -> twinfer_<name>_testing: fakes and seeded randomness, never linked into the product
#   *_test.cc       -> <name>_test, registered with CTest, in SHARD_COUNT parts if that is given
#   *_benchmark.cc  -> <name>_benchmark
#   other *.cc      -> twinfer_<name>
# NO_UNITY_BUILD compiles each source of twinfer_<name> separately. Modules with kernels need it: a Highway source
# includes itself, and GCC inlines less in a large translation unit.
function(twinfer_add_module name)
  cmake_parse_arguments(ARG "NO_UNITY_BUILD" "SHARD_COUNT" "LIBRARIES;TEST_LIBRARIES" ${ARGN})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cc)
  foreach(kind test benchmark)
    set(${kind}_sources ${sources})
    list(FILTER ${kind}_sources INCLUDE REGEX "_${kind}\\.cc$")
    list(FILTER sources EXCLUDE REGEX "_${kind}\\.cc$")
  endforeach()
  set(testing_sources ${sources})
  list(FILTER testing_sources INCLUDE REGEX "^testing/")
  list(FILTER sources EXCLUDE REGEX "^testing/|^main\\.cc$")

  twinfer_add_library(twinfer_${name} "${sources}" ${ARG_LIBRARIES})
  if(ARG_NO_UNITY_BUILD)
    set_target_properties(twinfer_${name} PROPERTIES UNITY_BUILD OFF)
  endif()
  twinfer_add_library(twinfer_${name}_testing "${testing_sources}" twinfer_${name} GTest::gmock ${ARG_TEST_LIBRARIES})
  if(test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE twinfer_${name}_testing GTest::gmock_main)
    if(ARG_SHARD_COUNT)
      twinfer_add_sharded_test(${name}_test ${ARG_SHARD_COUNT} ${name}_test)
    else()
      add_test(NAME ${name}_test COMMAND ${name}_test)
    endif()
  endif()
  if(benchmark_sources)
    add_executable(${name}_benchmark ${benchmark_sources})
    target_link_libraries(${name}_benchmark PRIVATE twinfer_${name}_testing benchmark::benchmark_main)
  endif()
endfunction()

# Divides a slow GoogleTest command, the remaining arguments, into the tests <name>_0, <name>_1, ..., which CTest starts
# before the others.
function(twinfer_add_sharded_test name shard_count)
  math(EXPR last_index "${shard_count} - 1")
  foreach(index RANGE ${last_index})
    add_test(NAME ${name}_${index} COMMAND ${ARGN})
    set_tests_properties(${name}_${index} PROPERTIES COST 1
                         ENVIRONMENT "GTEST_TOTAL_SHARDS=${shard_count};GTEST_SHARD_INDEX=${index}")
  endforeach()
endfunction()

# A static library, or an interface library if `sources` is empty. The remaining arguments are its dependencies.
function(twinfer_add_library target sources)
  if(sources)
    add_library(${target} STATIC ${sources})
    set(scope PUBLIC)
  else()
    add_library(${target} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(${target} ${scope} ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(${target} ${scope} ${ARGN})
endfunction()

# Generates `output`, a copy of src/<source> with one replacement. An executable that compiles it does not link the
# original's object file, which must therefore hold no other source.
function(twinfer_add_mutated_source output source original replacement)
  set(input ${PROJECT_SOURCE_DIR}/src/${source})
  set(script ${PROJECT_SOURCE_DIR}/tests/simulation/mutate.cmake)
  add_custom_command(OUTPUT ${output} DEPENDS ${input} ${script} VERBATIM
                     COMMAND ${CMAKE_COMMAND} -DINPUT=${input} -DOUTPUT=${output} "-DORIGINAL=${original}"
                             "-DREPLACEMENT=${replacement}" -P ${script})
  set_source_files_properties(${output} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
  string(REGEX MATCH "^[^/]+" module ${source})
  set_source_files_properties(${input} TARGET_DIRECTORY twinfer_${module} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
endfunction()
