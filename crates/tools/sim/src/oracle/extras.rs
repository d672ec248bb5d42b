//! Extra copies keep to a fifth of the disks, and none is ever a copy that was asked for.

use kvkeep_catalog::{Amount, Command, ObjectCommand};
use kvkeep_protocol::probe;

use super::{Oracle, Promise};

#[derive(Default)]
pub(super) struct Extras {
    /// The most that the disks have held together. One may shrink or leave while a copy is made.
    most_capacity: u64,
    /// The bytes that came with a copied file, and that no primary chose to make.
    adopted: u64,
}

impl Oracle {
    /// Call after each command.
    pub(super) fn check_extras(&mut self, command: &Command) {
        let catalog = &self.catalog;
        let capacity = catalog.namespaces().map(|(_, it)| it.mounted.disk.geometry.data.length).sum();
        self.extras.most_capacity = self.extras.most_capacity.max(capacity);
        let (mut all, mut is_any_needed) = (Amount::NONE, false);
        for (name, disk) in catalog.extras() {
            let slot =
                catalog.copies(name).find(|&slot| catalog.namespace(catalog.namespace_of(slot)).mounted.id == disk);
            let record = catalog.record(slot.expect("an extra has a record"));
            all = all.plus(Amount { bytes: record.footprint(), extents: 1 });
            is_any_needed |=
                catalog.copies(name).filter(|&slot| !catalog.is_extra(slot)).count() < record.copies_asked();
        }
        let is_counted = all == catalog.all_extras();
        self.require(is_counted && !is_any_needed, Promise::NoLoss, || {
            format!("the extras are wrong after {command:?}")
        });

        let &Command::Object(ObjectCommand::SetExtra { name, namespace, on: true, .. }) = command else { return };
        let (catalog, home) = (&self.catalog, self.catalog.namespace_number(namespace));
        let slot =
            catalog.copies(name).find(|&slot| Some(catalog.namespace_of(slot)) == home && catalog.is_extra(slot));
        let Some(record) = slot.map(|slot| catalog.record(slot)) else { return };
        probe::reached("oracle: an extra copy was logged");
        if self.runs[&record.object].iter().any(|value| value.name.key == 0.into()) {
            probe::reached("oracle: the first block of all got an extra copy");
        }
        self.extras.adopted += if record.is_adopted() { record.footprint() } else { 0 };
        let most = self.extras.most_capacity / 5 + self.extras.adopted;
        self.require(all.bytes <= most, Promise::NoLoss, || format!("extras take {} bytes, past a fifth", all.bytes));
    }
}
