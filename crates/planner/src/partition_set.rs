//! A set of partitions, as bits.

use std::ops::{BitAnd, BitOr, BitOrAssign, BitXor, Sub};

/// Some of the first `64 * WORDS` partitions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(transparent)]
pub(crate) struct PartitionSet<const WORDS: usize>([u64; WORDS]);

impl<const WORDS: usize> PartitionSet<WORDS> {
    pub const EMPTY: Self = Self([0; WORDS]);

    pub fn of(partition: usize) -> Self {
        Self(std::array::from_fn(|word| u64::from(word == partition / 64) << (partition % 64)))
    }

    pub fn is_empty(self) -> bool {
        self.0.iter().fold(0, |any, word| any | word) == 0
    }

    pub fn meets(self, other: Self) -> bool {
        !(self & other).is_empty()
    }

    /// The set itself if it has just one member, and otherwise the empty one. It does not branch.
    pub fn if_single(self) -> Self {
        let crowded = self.0.iter().fold(0, |any, word| any | word & word.wrapping_sub(1));
        let words: usize = self.0.iter().map(|&word| usize::from(word != 0)).sum();
        let kept = u64::from((crowded == 0) & (words <= 1)).wrapping_neg();
        Self(self.0.map(|word| word & kept))
    }

    /// Visits the members in order.
    #[inline(always)]
    pub fn each(self, mut visit: impl FnMut(usize)) {
        for (at, mut word) in self.0.into_iter().enumerate() {
            while word != 0 {
                visit(64 * at + word.trailing_zeros() as usize);
                word &= word - 1;
            }
        }
    }

    /// The first member from `start` on, going round, as a set.
    pub fn first_from(self, start: usize) -> Self {
        let mut best = (usize::MAX, usize::MAX);
        self.each(|member| best = best.min((member.wrapping_sub(start), member)));
        Self::of(best.1) & self
    }

    /// The partitions that most of `sets` have, and whether that is more than one of them. They are fewer than 2^16.
    pub fn commonest(sets: impl ExactSizeIterator<Item = Self>) -> (Self, bool) {
        // Each partition's count lies across these, a bit in each.
        let mut digits = [Self::EMPTY; u32::BITS as usize / 2];
        let digits = &mut digits[..=sets.len().max(1).ilog2() as usize];
        for mut carry in sets {
            digits.iter_mut().for_each(|digit| (*digit, carry) = (*digit ^ carry, *digit & carry));
        }
        let any = digits.iter().fold(Self::EMPTY, |any, &digit| any | digit);
        let most =
            digits.iter().rfold(any, |most, &digit| if most.meets(digit) { most & digit } else { most });
        (most, digits[1..].iter().any(|digit| !digit.is_empty()))
    }

    fn zip(self, other: Self, both: impl Fn(u64, u64) -> u64) -> Self {
        Self(std::array::from_fn(|word| both(self.0[word], other.0[word])))
    }
}

impl<const WORDS: usize> BitAnd for PartitionSet<WORDS> {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        self.zip(other, u64::bitand)
    }
}

impl<const WORDS: usize> BitOr for PartitionSet<WORDS> {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        self.zip(other, u64::bitor)
    }
}

impl<const WORDS: usize> BitXor for PartitionSet<WORDS> {
    type Output = Self;

    fn bitxor(self, other: Self) -> Self {
        self.zip(other, u64::bitxor)
    }
}

impl<const WORDS: usize> BitOrAssign for PartitionSet<WORDS> {
    fn bitor_assign(&mut self, other: Self) {
        *self = *self | other;
    }
}

impl<const WORDS: usize> Sub for PartitionSet<WORDS> {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.zip(other, |mine, theirs| mine & !theirs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn members_may_lie_in_any_word() {
        let [low, high, higher] = [3, 64, 127].map(PartitionSet::<2>::of);
        let mut members = Vec::new();
        ((low | high | higher) - high).each(|member| members.push(member));
        assert_eq!(members, [3, 127]);
        assert_eq!(higher.if_single(), higher);
        assert!((low | high).if_single().is_empty() && (high | higher).if_single().is_empty());
        assert_eq!([4, 65, 128].map(|start| (low | high | higher).first_from(start)), [high, higher, low]);
        assert_eq!(low.first_from(4), low);
    }

    #[test]
    fn the_commonest_members_are_found_with_their_ties() {
        let [a, b, c] = [3, 64, 127].map(PartitionSet::<2>::of);
        let commonest = |sets: &[PartitionSet<2>]| PartitionSet::commonest(sets.iter().copied());
        assert_eq!(commonest(&[a, b | c]), (a | b | c, false));
        assert_eq!(commonest(&[a | b, b | c, a | c, b | c, a]), (a | b | c, true));
        assert_eq!(commonest(&[a | b, b | c, a | c, b | c, b]), (b, true));
    }
}
