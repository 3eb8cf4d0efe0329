//! Sparing a vertex a recomputation that could not change it.
//!
//! Most changes around a vertex leave it as it was, and finding that out by reading all its neighbours is most of a
//! superstep's work. So a program may [set](crate::VertexContext::set_margin) a margin with each result: one byte that
//! says how safe the result is. The engine lets the program [update](crate::Program::update_margin) it with each
//! change, and recomputes when nothing is left.

use tidewater_model::Weights;

/// How safe a result is, in terms of the program's own choosing. At 0, any change calls for a recomputation.
pub type Margin = u8;

/// A change to what a vertex sees of one neighbour. One that has come or gone has weights of zero before or after.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct NeighbourChange<Value> {
    pub before: (Weights, Value),
    pub after: (Weights, Value),
}

impl<Value> NeighbourChange<Value> {
    /// Something of the neighbour before the change, and after it.
    #[inline]
    pub fn map<T>(self, of: impl Fn(Weights, Value) -> T) -> [T; 2] {
        [of(self.before.0, self.before.1), of(self.after.0, self.after.1)]
    }
}
