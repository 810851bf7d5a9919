// The content tree of a structured report that follows TID 1500.
#pragma once

#include <dcmtk/dcmsr/codes/dcm.h>
#include <dcmtk/dcmsr/dsrdoctr.h>
#include <fmt/format.h>

#include "imaging/dicom/character_set.h"
#include "imaging/dicom/dataset.h"
#include "imaging/dicom_attributes.h"

namespace twinfer::gateway {

// Declares UTF-8 in each content item whose text needs it. Readers that follow only the top-level declaration show such
// a text wrongly, so this is for a source whose own character set is invalid.
inline void declare_utf8_in_items(DcmItem& parent) {
  DcmItem* item = nullptr;
  for (int index = 0; parent.findAndGetSequenceItem(DCM_ContentSequence, item, index).good(); ++index) {
    if (!imaging::is_ascii(imaging::get_string(*item, DCM_TextValue))) {
      item->putAndInsertString(DCM_SpecificCharacterSet, "ISO_IR 192");
    }
    declare_utf8_in_items(*item);
  }
}

// Appends content items, and keeps the first error.
class ContentWriter {
 public:
  using Relationship = DSRTypes::E_RelationshipType;

  ContentWriter() {
    tree_.addContentItem(DSRTypes::RT_isRoot, DSRTypes::VT_Container);
    check_condition(tree_.getCurrentContentItem().setConceptName(CODE_DCM_ImagingMeasurementReport));
    identify_template("1500");
  }

  // Later items go into the container, until close_container().
  void open_container(const DSRCodedEntryValue& name) { add_item(DSRTypes::VT_Container, name); }
  void close_container() { tree_.goUp(); }

  void identify_template(const char* identifier) {
    check_condition(tree_.getCurrentContentItem().setTemplateIdentification(identifier, "DCMR"));
  }

  void add_text(const DSRCodedEntryValue& name, const std::string& text,
                Relationship relationship = DSRTypes::RT_contains) {
    needs_utf8_ |= !imaging::is_ascii(text);
    check_condition(add_item(DSRTypes::VT_Text, name, relationship).setStringValue(text, /*check=*/OFFalse));
    tree_.goUp();
  }

  void add_context_uid(const DSRCodedEntryValue& name, const std::string& uid) {
    check_condition(add_item(DSRTypes::VT_UIDRef, name, DSRTypes::RT_hasObsContext).setStringValue(uid));
    tree_.goUp();
  }

  void add_code(const DSRCodedEntryValue& name, const DSRCodedEntryValue& value,
                Relationship relationship = DSRTypes::RT_contains) {
    check_condition(add_item(DSRTypes::VT_Code, name, relationship).setCodeValue(value));
    tree_.goUp();
  }

  void add_image(const DSRCodedEntryValue& name, const imaging::DicomAttributes& source) {
    check_condition(add_item(DSRTypes::VT_Image, name)
                        .setImageReference({source.sop_class_uid, source.sop_instance_uid, OFFalse}, OFFalse));
    tree_.goUp();
  }

  void add_number(const DSRCodedEntryValue& name, double number) {
    // A decimal string has at most 16 characters, so the exact value is added as a double.
    DSRNumericMeasurementValue value(fmt::format("{:.6g}", number), DSRCodedEntryValue("1", "UCUM", "no units"));
    check_condition(value.setFloatingPointRepresentation(number));
    check_condition(add_item(DSRTypes::VT_Num, name).setNumericValue(value));
    tree_.goUp();
  }

  // The patient's name keeps the source's bytes, which every PACS can match, unless a text needs UTF-8.
  OFCondition write_content(DcmDataset& dataset) {
    const bool lacks_utf8 = needs_utf8_ && !imaging::convert_to_utf8(dataset);
    check_condition(tree_.write(dataset));
    if (lacks_utf8) {
      declare_utf8_in_items(dataset);
    }
    return condition_;
  }

 private:
  void check_condition(const OFCondition& condition) { condition_ = condition_.good() ? condition : condition_; }

  // Moves to the new child of the current item.
  DSRContentItem& add_item(DSRTypes::E_ValueType type, const DSRCodedEntryValue& name,
                           Relationship relationship = DSRTypes::RT_contains) {
    check_condition(tree_.addChildContentItem(relationship, type, name));
    return tree_.getCurrentContentItem();
  }

  bool needs_utf8_ = false;
  DSRDocumentTree tree_{DSRTypes::DT_EnhancedSR};
  OFCondition condition_;
};

}  // namespace twinfer::gateway
