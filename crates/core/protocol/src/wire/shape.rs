//! Describes a message, so that tests can make up values of it, and compare it with the last release's.

#[derive(Clone, Copy, Debug)]
pub enum Shape {
    Bool,
    /// Of this many bits.
    Unsigned(u32),
    Signed(u32),
    Text,
    /// A byte string of exactly this length.
    Id(usize),
    /// A byte string that holds any number of items of this length.
    Packed(usize),
    /// A byte string in the named type's own format, with examples.
    Custom(&'static str, &'static [&'static [u8]]),
    /// Travels as what it wraps.
    Newtype(&'static str, &'static Shape),
    Optional(&'static Shape),
    List(&'static Shape),
    /// A `List` or a `Packed` with this many items.
    Exactly(usize, &'static Shape),
    Tuple(&'static [Shape]),
    Record(&'static str, &'static [Field]),
    Choice(&'static str, &'static [Kind]),
}

#[derive(Clone, Copy, Debug)]
pub struct Field {
    pub name: &'static str,
    pub rule: Rule,
    pub shape: Shape,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// Every writer sends it.
    Original,
    Added,
    Required,
}

#[derive(Clone, Copy, Debug)]
pub struct Kind {
    pub name: &'static str,
    /// `None` if its tag is its name.
    pub number: Option<u64>,
    pub fields: &'static [Field],
}
