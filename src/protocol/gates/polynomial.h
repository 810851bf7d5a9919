// Polynomials over XOR-shared bits, evaluated in one flight by multi-input Beaver multiplication.
//
// Each variable of a non-linear monomial is opened once: v = opened ^ mask. Then
//   f(v) = XOR over the variable sets S of (AND of opened[S]) & D_S(mask),
// where D_S is the derivative of f by the variables in S. The dealer shares each distinct non-linear D_S, which is
// fewer bits than one per product of masks. D_S for the empty S has no coefficient and stays with the dealer, as the
// result's secret offset.
#pragma once

#include <cstdint>
#include <vector>

#include "protocol/gates/gate_builder.h"

namespace twinfer::protocol {

// The AND of the variables whose bits are set.
using Monomial = uint64_t;
// The XOR of distinct monomials.
using Polynomial = std::vector<Monomial>;

// `factor` must share no variable with `polynomial`.
Polynomial multiply_polynomial(Polynomial polynomial, Monomial factor);

// XOR shares of `addend` plus a polynomial of bits that are already opened, without an offset. Variable i is `bits[i]`,
// and the monomial 0 is the constant 1. Takes no flight, and at most one dealer bit for each distinct derivative.
Bit share_polynomial(GateBuilder& builder, const std::vector<MaskedBit>& bits, const Polynomial& polynomial,
                     const SharedBit& addend);

class PolynomialVariables {
 public:
  Monomial add_variable(Bit share);

  // Takes one flight, or none if every polynomial is linear.
  std::vector<SharedBit> evaluate_polynomials(GateBuilder& builder, const std::vector<Polynomial>& polynomials) const;

 private:
  std::vector<Bit> shares_;
};

}  // namespace twinfer::protocol
