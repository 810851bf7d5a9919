// The fuzz targets. None may crash, leak, hang or exhaust the memory on any input.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <vector>

namespace twinfer::fuzz {

struct Target {
  std::function<void(std::string_view input)> run_input;
  // Empty if generate_seeds.py writes the target's seeds.
  std::function<std::vector<std::string>()> generate_seeds;
};
using Targets = std::map<std::string, Target>;

// Targets that read files write them to the current directory.
std::filesystem::path write_input(const std::filesystem::path& path, std::string_view contents);
std::string create_cluster_file();

void add_file_targets(Targets& targets);
void add_fleet_targets(Targets& targets);
void add_framing_targets(Targets& targets);
void add_hospital_targets(Targets& targets);
void add_message_targets(Targets& targets);

}  // namespace twinfer::fuzz
