//! Which marks a log believes.

use kvkeep_catalog::{Catalog, Command, DiskCommand, MarkKey, TermCommand, run_in_turn};
use kvkeep_protocol::{
    Epoch, Extent, Geometry, TenantId,
    mount::{Disk, Mark},
};

#[derive(Default)]
struct Log(Vec<Command>);

impl Log {
    /// A primary of an earlier release has no key.
    fn promote(mut self, key: Option<u8>) -> Self {
        self.0.extend(key.map(|key| Command::Term(TermCommand::Sign(MarkKey([key; 16])))));
        self.0.push(Command::Term(TermCommand::Promote { nonce: 7 + self.0.len() as u64, at_least: Epoch(0) }));
        self
    }

    fn mount(mut self, disk: u128) -> Self {
        let replaces =
            self.catalog().namespaces().map(|(_, it)| &it.mounted).find(|it| it.id == disk.into()).map(|it| it.mount);
        let geometry = Geometry { data: Extent { offset: 1 << 20, length: 1 << 20 }, max_extents: 100 };
        self.0.push(Command::Disk(DiskCommand::Mount {
            namespace: disk.into(),
            instance: (self.0.len() as u128).into(),
            replaces,
            disk: Disk { address: "a:1".into(), host: "a".into(), geometry, write_budget: None },
            owner: None,
        }));
        self
    }

    /// By way of a snapshot.
    fn catalog(&self) -> Catalog {
        let (mut catalog, mut image) = (Catalog::new(0), Vec::new());
        (1..).zip(&self.0).for_each(|(at, command)| catalog.apply(at, command, &mut Vec::new()));
        catalog.image().write(&mut image, |_| 0).unwrap();
        Catalog::read(&mut &image[..], 0, run_in_turn).unwrap().0
    }
}

#[test]
fn a_backup_believes_the_marks_of_the_history_after_it_and_no_others() {
    let start = || Log::default().promote(Some(1)).mount(1);
    let (backup, mark) = (start().catalog(), start().promote(Some(2)).mount(1).catalog().mark());
    assert!(!backup.has_seen(mark) && backup.may_be_genuine(mark, None));
    for altered in [
        Mark { epoch: Epoch(9), ..mark },
        Mark { position: mark.position + 1, ..mark },
        Mark { nonce: 1, ..mark },
        Mark { signature: 0, ..mark },
        Log::default().promote(Some(2)).mount(1).promote(Some(2)).mount(1).catalog().mark(),
    ] {
        assert!(!backup.may_be_genuine(altered, None), "{altered:?}");
    }
}

#[test]
fn a_backup_from_before_the_key_believes_any_mark_until_all_of_its_disks_have_mounted() {
    let released = || Log::default().promote(None).mount(1).mount(2);
    for lost in [released().promote(None), released().promote(Some(1))] {
        let (mark, restored) = (lost.catalog().mark(), released().promote(Some(2)).mount(1).mount(3));
        assert!(Log::default().promote(None).promote(Some(2)).catalog().may_be_genuine(mark, None));
        assert!(restored.catalog().may_be_genuine(mark, None));
        assert!(!restored.mount(2).catalog().may_be_genuine(mark, None));
    }
}

#[test]
fn an_upgraded_log_believes_a_lender_whose_history_had_another_key() {
    let released = || Log::default().promote(None).mount(1);
    let mark = released().promote(Some(1)).mount(1).promote(Some(1)).catalog().mark();
    let (restored, tenant) = (released().promote(Some(2)).mount(1).catalog(), Some(TenantId::of("lender")));
    assert!(!restored.has_seen(mark) && restored.may_be_genuine(mark, tenant));
    assert!(!Log::default().promote(Some(2)).mount(1).catalog().may_be_genuine(mark, tenant));
}

#[test]
fn a_recovery_without_some_masters_forgives_only_what_its_disks_saw() {
    let start = || Log::default().promote(Some(1)).mount(1);
    let [fenced, later] = [start().mount(1), start().mount(1).mount(2)].map(|log| log.catalog().mark());
    let mut log = start().promote(None);
    let (own, forged) = (log.catalog().mark(), Mark { position: 99, ..later });
    log.0.push(Command::Term(TermCommand::ForcedApart { times: 1, at_start: 0, shown: vec![fenced, own, forged] }));
    let recovered = log.catalog();
    assert_eq!([fenced, own, later].map(|mark| recovered.has_lost(mark, None)), [false, false, true]);
    assert!(!recovered.has_lost(later, Some(TenantId([1; 16]))));

    log.0.push(Command::Term(TermCommand::Forced { times: 2, at_start: 0, without_loss: false }));
    assert!(!log.catalog().has_lost(later, None));
}
