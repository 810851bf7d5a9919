#include "protocol/gates/polynomial.h"

#include <algorithm>
#include <bit>
#include <map>

#include "base/check.h"

namespace twinfer::protocol {
namespace {

bool is_linear(Monomial monomial) { return std::popcount(monomial) <= 1; }

// The derivatives of `polynomial`, by set of variables.
std::map<Monomial, Polynomial> differentiate_polynomial(const Polynomial& polynomial) {
  std::map<Monomial, Polynomial> derivatives;
  for (const Monomial monomial : polynomial) {
    derivatives[0].push_back(monomial);
    for (Monomial subset = monomial; subset != 0; subset = (subset - 1) & monomial) {
      derivatives[subset].push_back(monomial ^ subset);
    }
  }
  return derivatives;
}

// The opened variables, and the shares of functions of their masks.
class OpenedVariables {
 public:
  OpenedVariables(GateBuilder& builder, const std::vector<Bit>& shares, Monomial variables) : builder_(builder) {
    std::vector<SharedBit> bits;
    for (Monomial rest = variables; rest != 0; rest &= rest - 1) {
      indexes_[std::countr_zero(rest)] = bits.size();
      bits.push_back({shares[std::countr_zero(rest)], builder.get_secret_constant(false)});
    }
    if (!bits.empty()) {
      masked_bits_ = builder.open_bits(bits);
    }
  }

  // Variable i is `masked_bits[i]`.
  OpenedVariables(GateBuilder& builder, std::vector<MaskedBit> masked_bits)
      : builder_(builder), masked_bits_(std::move(masked_bits)) {
    for (size_t index = 0; index < masked_bits_.size(); ++index) {
      indexes_[static_cast<int>(index)] = index;
    }
  }

  Bit multiply_opened(Monomial monomial) const {
    return multiply_bits(monomial, &MaskedBit::opened, builder_.get_public_constant(true));
  }

  Bit evaluate_on_masks(const Polynomial& polynomial) const {
    Bit sum = builder_.get_secret_constant(false);
    for (const Monomial monomial : polynomial) {
      sum = multiply_bits(monomial, &MaskedBit::mask, builder_.get_secret_constant(true)) ^ sum;
    }
    return sum;
  }

  void deal_derivatives(const std::vector<std::map<Monomial, Polynomial>>& derivative_sets) {
    std::vector<Bit> secrets;
    for (const auto& derivatives : derivative_sets) {
      for (const auto& [variables, derivative] : derivatives) {
        if (variables != 0 && !std::ranges::all_of(derivative, is_linear) &&
            dealt_indexes_.try_emplace(derivative, secrets.size()).second) {
          secrets.push_back(evaluate_on_masks(derivative));
        }
      }
    }
    if (!secrets.empty()) {
      dealt_shares_ = builder_.deal_bits(secrets);
    }
  }

  Bit get_derivative_share(const Polynomial& derivative) const {
    if (const auto entry = dealt_indexes_.find(derivative); entry != dealt_indexes_.end()) {
      return dealt_shares_[entry->second];
    }
    Bit sum = builder_.share_constant(false);
    for (const Monomial monomial : derivative) {
      sum = (monomial == 0 ? builder_.share_constant(true) : get_lowest_variable(monomial).mask_share) ^ sum;
    }
    return sum;
  }

 private:
  const MaskedBit& get_lowest_variable(Monomial monomial) const {
    return masked_bits_[indexes_.at(std::countr_zero(monomial))];
  }

  Bit multiply_bits(Monomial monomial, Bit MaskedBit::*member, Bit one) const {
    return monomial == 0
               ? one
               : get_lowest_variable(monomial).*member & multiply_bits(monomial & (monomial - 1), member, one);
  }

  GateBuilder& builder_;
  std::map<int, size_t> indexes_;
  std::vector<MaskedBit> masked_bits_;
  std::map<Polynomial, size_t> dealt_indexes_;
  std::vector<Bit> dealt_shares_;
};

}  // namespace

Polynomial multiply_polynomial(Polynomial polynomial, Monomial factor) {
  for (Monomial& monomial : polynomial) {
    TWINFER_CHECK((monomial & factor) == 0);
    monomial |= factor;
  }
  return polynomial;
}

// A mask's own shares may have an offset, so the linear derivatives are dealt too.
Bit share_polynomial(GateBuilder& builder, const std::vector<MaskedBit>& bits, const Polynomial& polynomial,
                     const SharedBit& addend) {
  const OpenedVariables opened(builder, bits);
  std::map<Monomial, Polynomial> derivatives = differentiate_polynomial(polynomial);
  Bit share = addend.share ^ builder.deal_bits({opened.evaluate_on_masks(derivatives[0]) ^ addend.secret_offset})[0];
  derivatives.erase(0);
  std::map<Polynomial, Bit> derivative_shares{{{0}, builder.share_constant(true)}};
  for (const auto& [variables, derivative] : derivatives) {
    if (!derivative_shares.contains(derivative)) {
      derivative_shares[derivative] = builder.deal_bits({opened.evaluate_on_masks(derivative)})[0];
    }
    share = multiply_and_add(opened.multiply_opened(variables), derivative_shares[derivative], share);
  }
  return share;
}

Monomial PolynomialVariables::add_variable(Bit share) {
  TWINFER_CHECK(shares_.size() < 64);
  shares_.push_back(share);
  return Monomial{1} << (shares_.size() - 1);
}

std::vector<SharedBit> PolynomialVariables::evaluate_polynomials(GateBuilder& builder,
                                                                 const std::vector<Polynomial>& polynomials) const {
  Monomial opened_variables = 0;
  std::vector<std::map<Monomial, Polynomial>> derivative_sets;
  std::vector<SharedBit> results;
  for (const Polynomial& polynomial : polynomials) {
    Bit linear_part = builder.share_constant(false);
    Polynomial nonlinear_part;
    for (const Monomial monomial : polynomial) {
      if (is_linear(monomial)) {
        linear_part = shares_.at(std::countr_zero(monomial)) ^ linear_part;
      } else {
        opened_variables |= monomial;
        nonlinear_part.push_back(monomial);
      }
    }
    results.push_back({linear_part, builder.get_secret_constant(false)});
    derivative_sets.push_back(differentiate_polynomial(nonlinear_part));
  }

  OpenedVariables opened(builder, shares_, opened_variables);
  opened.deal_derivatives(derivative_sets);
  for (size_t index = 0; index < results.size(); ++index) {
    SharedBit& result = results[index];
    for (const auto& [variables, derivative] : derivative_sets[index]) {
      if (variables == 0) {
        result.secret_offset = opened.evaluate_on_masks(derivative);
      } else {
        const Bit coefficient = opened.multiply_opened(variables);
        result.share = multiply_and_add(coefficient, opened.get_derivative_share(derivative), result.share);
      }
    }
  }
  return results;
}

}  // namespace twinfer::protocol
