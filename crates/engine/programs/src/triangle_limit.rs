//! Which vertices are small enough to have common neighbours.

/// Every [`TriangleLimit`] admits a vertex with at most so many neighbours. A vertex that crosses a limit changes about
/// the square of this many counts, so it is low.
pub const TRIANGLE_DEGREE_MAX: usize = 64;

/// A vertex beyond the limit is in no triangle: it has no common neighbours with any vertex, and is not one for any pair.
/// Results depend on it. A cluster keeps one count for each edge pair, so its programs must agree on the limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TriangleLimit {
    /// At most [`TRIANGLE_DEGREE_MAX`] neighbours.
    #[default]
    Neighbours,
    /// At most that many edges that end at the vertex, and [`TriangleLimit::DEGREE_MAX`] neighbours. Below that, a
    /// number cannot leave its triangles by making calls. A dense group has many callers, so it is still left out.
    Callers,
}

impl TriangleLimit {
    /// No limit admits a vertex with more neighbours, so every count fits a byte.
    pub const DEGREE_MAX: usize = u8::MAX as usize;

    /// Whether a vertex with so many neighbours may be in triangles. `None` if that depends on who has called whom.
    #[inline]
    pub fn admits_degree(self, degree: usize) -> Option<bool> {
        let has_few = degree <= TRIANGLE_DEGREE_MAX;
        (has_few || self == Self::Neighbours || degree > Self::DEGREE_MAX).then_some(has_few)
    }

    /// Whether a vertex with these degrees may be in triangles.
    #[inline]
    pub fn admits(self, degree: usize, in_degree: u32) -> bool {
        self.admits_degree(degree).unwrap_or(in_degree as usize <= TRIANGLE_DEGREE_MAX)
    }
}
