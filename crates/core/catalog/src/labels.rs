//! What is known of where a disk stands, beyond its host and address.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Mounted;

#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Labels {
    pub rack: Option<String>,
    /// Another disk with its host label and path has been up beside it, so those two do not name one place.
    pub has_namesake: bool,
}

/// Disks that may all be lost at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum FailureDomain<'a> {
    Rack(&'a str),
    /// A host with no rack label is its own rack.
    Host(&'a str),
}

impl Mounted {
    pub fn rack(&self) -> Option<&str> {
        self.labels.rack.as_deref()
    }

    pub fn failure_domain(&self) -> FailureDomain<'_> {
        self.rack().map_or(FailureDomain::Host(&self.disk.host), FailureDomain::Rack)
    }
}
