//! The primary's table of namespaces.
//!
//! Only a [`Serving`] namespace can allocate or locate. The only way to one is to run the [`Rebuild`] of a quarantined
//! namespace, and hand the result back. Each epoch and each mount begins in quarantine. The table keeps the records to
//! rebuild from, as they were at the promotion or when the log confirmed them.
//!
//! ```
//! # use kvkeep_namespace::*;
//! # fn road(namespaces: &mut Namespaces, catalog: &kvkeep_catalog::Catalog, number: kvkeep_catalog::NamespaceNumber) {
//! # let key = kvkeep_protocol::data::GrantKey([0; 16]);
//! # let (tenant, identity, verdict): (_, _, &kvkeep_catalog::Verdict) = todo!();
//! let rebuild = namespaces.begin_rebuild(number, key).unwrap();
//! namespaces.finish_rebuild(rebuild.run());
//! let serving = namespaces.serving(number).unwrap();
//! let (hold, grant) = serving.allocate(catalog, tenant, identity, 4096).unwrap();
//! let (proposed, place) = hold.propose();
//! namespaces.settle(proposed, verdict);
//! let found = namespaces.directory().look_up(catalog, &[]);
//! # }
//! ```
//!
//! This is a crate of its own so that the master sees no more of it than these examples do. None of them compiles.
//!
//! Opening a namespace by assigning its state:
//! ```compile_fail,E0616
//! # fn wrong(mut namespace: kvkeep_namespace::Namespace) {
//! namespace.state = todo!();
//! # }
//! ```
//! Changing one in the table, say to swap it for another:
//! ```compile_fail,E0596
//! # fn wrong(namespaces: &mut kvkeep_namespace::Namespaces, number: kvkeep_catalog::NamespaceNumber) {
//! let _ = &mut namespaces[number];
//! # }
//! ```
//! Making an open namespace from a free map of one's own, or giving it one:
//! ```compile_fail,E0624
//! let _ = kvkeep_namespace::Serving::new;
//! ```
//! ```compile_fail,E0616
//! # fn wrong(serving: &mut kvkeep_namespace::Serving, empty: kvkeep_space::FreeMap) {
//! serving.free = empty;
//! # }
//! ```
//! Rebuilding from a catalog of one's choice, which may lack the records:
//! ```compile_fail,E0061
//! # fn wrong(namespaces: &mut kvkeep_namespace::Namespaces, number: kvkeep_catalog::NamespaceNumber) {
//! # let key = kvkeep_protocol::data::GrantKey([0; 16]);
//! namespaces.begin_rebuild(&kvkeep_catalog::Catalog::new(0), number, key);
//! # }
//! ```
//! ```compile_fail,E0639
//! # fn wrong(namespace: kvkeep_catalog::NamespaceNumber, empty: kvkeep_catalog::Catalog) {
//! let forged = kvkeep_catalog::Confirmed { namespace, records: empty.taken(namespace) };
//! # }
//! ```
//! Rebuilding from other records, or altering the result:
//! ```compile_fail,E0616
//! # fn wrong(mut rebuild: kvkeep_namespace::Rebuild, other: kvkeep_catalog::Taken) {
//! rebuild.records = other;
//! # }
//! ```
//! ```compile_fail,E0616
//! # fn wrong(mut rebuilt: kvkeep_namespace::Rebuilt, empty: kvkeep_space::FreeMap) {
//! rebuilt.free = Ok(empty);
//! # }
//! ```
//! Using one result twice:
//! ```compile_fail,E0382
//! # fn wrong(namespaces: &mut kvkeep_namespace::Namespaces, rebuilt: kvkeep_namespace::Rebuilt) {
//! namespaces.finish_rebuild(rebuilt);
//! namespaces.finish_rebuild(rebuilt);
//! # }
//! ```
//! Allocating in a namespace that may not be open:
//! ```compile_fail,E0599
//! # fn wrong(namespace: &mut kvkeep_namespace::Namespace, catalog: &kvkeep_catalog::Catalog) {
//! namespace.allocate(catalog, todo!(), todo!(), 4096);
//! # }
//! ```
//! Freeing the range of a record that the log has not removed:
//! ```compile_fail,E0639
//! # fn wrong(removal: kvkeep_catalog::Removal, extents: kvkeep_protocol::Few<kvkeep_protocol::Extent>) {
//! let forged = kvkeep_catalog::Removal { extents, ..removal };
//! # }
//! ```
//! Freeing the range of a grant that is recorded, or whose commit is in the log:
//! ```compile_fail,E0382
//! # fn wrong(namespaces: &mut kvkeep_namespace::Namespaces, hold: kvkeep_namespace::Hold) {
//! let (proposed, place) = hold.propose();
//! namespaces.cancel(hold);
//! # }
//! ```
//! ```compile_fail,E0308
//! # fn wrong(namespaces: &mut kvkeep_namespace::Namespaces, proposed: kvkeep_namespace::Proposed) {
//! namespaces.cancel(proposed);
//! # }
//! ```
//! ```compile_fail,E0639
//! # fn wrong(verdict: &kvkeep_catalog::Verdict) {
//! let forged = kvkeep_catalog::Verdict { accepted: false, ..*verdict };
//! # }
//! ```
//! Recording a grant that can still be cancelled:
//! ```compile_fail,E0616
//! # fn wrong(hold: &kvkeep_namespace::Hold, save: &mut kvkeep_catalog::Save) {
//! save.places.push(hold.place.clone());
//! # }
//! ```
//! Showing lookups a namespace that is not open:
//! ```compile_fail,E0616
//! # fn wrong(directory: &mut kvkeep_namespace::Directory) {
//! directory.entries.push(todo!());
//! # }
//! ```

mod aside;
mod directory;
mod hold;
mod namespace;
mod rebuild;
mod releases;
mod serving;
mod table;

pub use directory::{Directory, DirectoryCopy, Listing};
pub use hold::{Hold, Proposed};
pub use namespace::{Namespace, Visibility};
pub use rebuild::{Rebuild, Rebuilt};
pub use serving::Serving;
pub use table::{Namespaces, Opening};
