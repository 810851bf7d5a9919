#include "imaging/dicom/views.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <glib.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "imaging/dicom/terms.h"

namespace twinfer::imaging {
namespace {

// The views that one attribute names.
struct ViewStatement {
  const char* attribute;
  std::vector<NamedView> views;
};

// Distinct texts give distinct strings, so one that is not UTF-8 gets C escapes for its bytes. A JSON string is a TOML
// string, unless it has the character DEL.
std::string quote_toml_string(std::string_view text) {
  const bool is_utf8 = g_utf8_validate(text.data(), std::ssize(text), nullptr) != 0 || text.empty();
  const std::string quoted = nlohmann::json(is_utf8 ? std::string(text) : absl::CHexEscape(std::string(text))).dump();
  return absl::StrReplaceAll(quoted, {{"\x7f", "\\u007f"}});
}

bool may_be_listed(const NamedView& view, const TermSet& listed_views) {
  return contains_any_term(listed_views, {view.family}) || contains_any_term(listed_views, view.members);
}

bool is_certainly_listed(const NamedView& view, const TermSet& listed_views) {
  const auto is_listed = [&](const std::string& term) { return contains_any_term(listed_views, {term}); };
  return is_listed(view.family) || (!view.members.empty() && std::ranges::all_of(view.members, is_listed));
}

// A term that list_views() does not know, such as MLO, is a view of its own. So is one that is listed as it stands.
std::vector<NamedView> list_views_of_term(const std::string& term, const TermSet& listed_views) {
  std::vector<NamedView> views = list_views(term);
  if (!contains_any_term(listed_views, {term})) {
    return !views.empty() || term.empty() || is_unspecified_view(term) ? views : std::vector<NamedView>{{term}};
  }
  return {{views.size() == 1 ? views[0].family : term, {term}}};
}

std::vector<NamedView> list_views_of_orientation(std::string_view patient_orientation) {
  const std::optional<PatientDirections> directions = parse_patient_orientation(patient_orientation);
  if (!directions) {
    return {};
  }
  const auto has_axis = [&](std::string_view axis) {
    return axis.find(directions->along_row) != axis.npos || axis.find(directions->along_column) != axis.npos;
  };
  return has_axis("HF") ? list_views(has_axis("AP") ? "LATERAL" : "FRONTAL")
                        : std::vector<NamedView>{{"AXIAL", {"CC"}}};
}

// The statements that can prove a view, and those that can only contradict one.
struct ViewEvidence {
  std::vector<ViewStatement> proofs;
  std::vector<ViewStatement> constraints;
};

ViewEvidence collect_view_evidence(const DicomAttributes& attributes, const TermSet& listed_views,
                                   const std::string& approved_view) {
  ViewEvidence evidence;
  const auto add_statement = [](std::vector<ViewStatement>& statements, const char* attribute,
                                std::vector<NamedView> views) {
    if (!views.empty()) {
      statements.push_back({attribute, std::move(views)});
    }
  };
  if (approved_view.empty() || !list_views(attributes.view_position).empty()) {
    add_statement(evidence.proofs, "ViewPosition", list_views_of_term(attributes.view_position, listed_views));
  }
  add_statement(evidence.proofs, "ViewCodeSequence", list_views(attributes.view_code));
  for (const auto& [attribute, value] : {std::pair("PatientPosition", attributes.patient_position),
                                         {"PatientOrientationModifierCodeSequence", attributes.patient_posture}}) {
    add_statement(evidence.constraints, attribute, list_views(value));
  }
  const bool has_coded_view = !evidence.proofs.empty();
  if (!has_coded_view) {
    const std::string code_meaning = attributes.view_code.substr(attributes.view_code.rfind('\\') + 1);
    add_statement(evidence.proofs, "ViewCodeSequence", list_views_of_term(code_meaning, listed_views));
    add_statement(evidence.constraints, "AcquisitionDeviceProcessingDescription",
                  list_views(attributes.processing_description));
    // As a body part, FACE is not the French word for "frontal".
    add_statement(evidence.constraints, "BodyPartExamined",
                  list_views(attributes.body_part == "FACE" ? "" : attributes.body_part));
  }
  if (approved_view.empty()) {
    const bool is_proof =
        has_only_frontal_words(attributes.series_description) && has_only_frontal_words(attributes.protocol_name);
    std::vector<ViewStatement>& statements = is_proof ? evidence.proofs : evidence.constraints;
    add_statement(statements, "SeriesDescription", list_views(attributes.series_description));
    add_statement(statements, "ProtocolName", list_views(attributes.protocol_name));
  } else {
    add_statement(evidence.proofs, "its entry in dicom.approved_descriptions",
                  list_views_of_term(approved_view, listed_views));
  }
  // The orientation tells frontal from lateral views, but cannot contradict a view such as an oblique one.
  if (std::ranges::all_of(evidence.proofs, [](const ViewStatement& statement) {
        return statement.views[0].family == "FRONTAL" || statement.views[0].family == "LATERAL";
      })) {
    add_statement(evidence.constraints, "PatientOrientation",
                  list_views_of_orientation(attributes.patient_orientation));
  }
  return evidence;
}

}  // namespace

std::string format_view_description(std::string_view view_position, std::string_view series_description,
                                    std::string_view protocol_name) {
  return fmt::format("{{ view_position = {}, series_description = {}, protocol_name = {} }}",
                     quote_toml_string(view_position), quote_toml_string(series_description),
                     quote_toml_string(protocol_name));
}

std::optional<std::string> find_view_problem(const DicomAttributes& attributes, const TermSet& listed_views,
                                             std::string_view approved_view, bool allows_absence) {
  const ViewEvidence evidence = collect_view_evidence(attributes, listed_views, std::string(approved_view));
  for (const std::vector<ViewStatement>* statements : {&evidence.proofs, &evidence.constraints}) {
    for (const ViewStatement& statement : *statements) {
      if (std::ranges::none_of(statement.views, [&](const auto& view) { return may_be_listed(view, listed_views); })) {
        return fmt::format("{} names another view", statement.attribute);
      }
    }
  }
  const bool is_proved = std::ranges::any_of(evidence.proofs, [&](const ViewStatement& statement) {
    return std::ranges::all_of(statement.views,
                               [&](const NamedView& view) { return is_certainly_listed(view, listed_views); });
  });
  if (is_proved || (allows_absence && evidence.proofs.empty())) {
    return std::nullopt;
  }
  return evidence.proofs.empty() ? "ViewPosition is absent, and the descriptions prove no view"
                                 : fmt::format("{} may name another view", evidence.proofs[0].attribute);
}

std::string_view remove_view_description(std::string_view message) {
  return message.substr(0, message.find(kApprovalHint));
}

}  // namespace twinfer::imaging
