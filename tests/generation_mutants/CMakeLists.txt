# Sanitized builds have no mutants.
if(NOT TARGET mutants)
  return()
endif()

# Each mutant links the tests of `module` with a copy of one product source that lacks a protection, and expects
# `test_name` to fail. They belong to the target `mutants` of tests/simulation.
function(add_test_mutant name module test_name source original replacement)
  set(directory ${CMAKE_CURRENT_BINARY_DIR}/${name})
  twinfer_add_mutated_source(${directory}/${source} ${source} "${original}" "${replacement}")
  set(target mutant_${name})
  add_executable(${target} EXCLUDE_FROM_ALL ${directory}/${source} $<TARGET_OBJECTS:${module}_test>)
  set_target_properties(${target} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${directory})
  target_include_directories(${target} BEFORE PRIVATE ${directory})  # A kernel file includes itself.
  target_compile_options(${target} PRIVATE -w -ffp-contract=off)
  target_link_libraries(${target} PRIVATE $<TARGET_PROPERTY:${module}_test,LINK_LIBRARIES>)
  add_dependencies(mutants ${target})
  add_test(NAME ${target} COMMAND ${target} --gtest_filter=*.${test_name}*)
  set_tests_properties(${target} PROPERTIES FIXTURES_REQUIRED mutants
                       PASS_REGULAR_EXPRESSION "FAILED  . [A-Za-z/]+\\.${test_name}")
endfunction()

include(gates.cmake)
include(lattice.cmake)
include(manifest.cmake)
include(ot.cmake)
include(products.cmake)
include(range_bit.cmake)
include(supply.cmake)
