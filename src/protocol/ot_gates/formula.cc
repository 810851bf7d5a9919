#include "protocol/ot_gates/formula.h"

#include "base/check.h"

namespace twinfer::protocol {
namespace {

Bit scale_bit(Bit bit, const Coefficient& factor) { return factor ? bit & *factor : bit; }

void add_terms(Form::Terms& sum, const Form& form) {
  for (const auto& [node_index, coefficient] : *form.get_terms()) {
    const auto [entry, is_new] = sum.try_emplace(node_index, coefficient);
    if (is_new) {
      continue;
    }
    Coefficient& total = entry->second;
    if (total) {
      total = coefficient ? *total ^ *coefficient : ~*total;
    } else if (coefficient) {
      total = ~*coefficient;
    } else {
      sum.erase(entry);
    }
  }
}

}  // namespace

Form operator^(const Form& left, const Form& right) {
  Form::Terms sum = *left.get_terms();
  add_terms(sum, right);
  return Form(std::move(sum));
}

Form operator&(const Form& form, const Coefficient& factor) {
  if (!factor) {
    return form;
  }
  Form::Terms terms = *form.get_terms();
  for (auto& [node_index, coefficient] : terms) {
    coefficient = scale_bit(*factor, coefficient);
  }
  return Form(std::move(terms));
}

Form Formula::add_node(Node node) {
  nodes_.push_back(std::move(node));
  return Form(Form::Terms{{nodes_.size() - 1, Coefficient()}});
}

Form Formula::add_input(Bit share) {
  TWINFER_CHECK(shares_.empty());
  return add_node(builder_.commit_bit(early_side_, share));
}

std::vector<Form> Formula::add_inputs(std::span<const Bit> shares) {
  std::vector<Form> inputs;
  for (const Bit share : shares) {
    inputs.push_back(add_input(share));
  }
  return inputs;
}

Form Formula::multiply_forms(const Form& left, const Form& right) {
  const Form::Terms& terms = *left.get_terms();
  const bool is_coefficient = terms.size() == 1 && terms.contains(0);
  return is_coefficient ? right & terms.at(0) : add_node(Product{left, right});
}

Form Formula::multiply_forms(std::span<const Form> forms) {
  if (forms.size() == 1) {
    return forms[0];
  }
  const Form left = multiply_forms(forms.first(forms.size() / 2));
  return multiply_forms(left, multiply_forms(forms.subspan(forms.size() / 2)));
}

Bit Formula::share_form(const Form& form) {
  if (const auto entry = shares_.find(form.get_terms()); entry != shares_.end()) {
    return entry->second;
  }
  const Bit is_late = builder_.get_constant_bit(builder_.get_side() != early_side_);
  Bit share = builder_.get_constant_bit(false);
  for (Form::Terms terms = *form.get_terms(); !terms.empty();) {
    const auto [node_index, coefficient] = *terms.rbegin();
    terms.erase(node_index);
    if (const auto* product = std::get_if<Product>(&nodes_[node_index])) {
      const Bit left_share = share_form(product->left & coefficient);
      const Bit right_share = share_form(product->right);
      share = multiply_and_add(left_share, right_share, share);
      add_terms(terms, product->left & scale_bit(right_share, coefficient));
      add_terms(terms, product->right & left_share);
    } else if (const auto* input = std::get_if<Commitment>(&nodes_[node_index]); input == nullptr) {
      share = share ^ scale_bit(is_late, coefficient);
    } else if (coefficient) {
      share = multiply_and_add(*coefficient, input->bit & is_late, share);
      share = share ^ builder_.multiply_bit(*input, *coefficient);
    } else {
      share = share ^ input->bit;
    }
  }
  shares_.emplace(form.get_terms(), share);
  return share;
}

}  // namespace twinfer::protocol
