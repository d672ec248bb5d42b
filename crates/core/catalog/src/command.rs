//! What goes into the log. Every command names the object id or the generation that it is about, and does nothing on
//! a mismatch, so a late one is harmless.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize, de::EnumExt};
use kvkeep_protocol::{
    Extent, ExtentGeneration, Few, Identity, KeyDigest, MAX_RUN_BLOCKS, MountGeneration, NamespaceId, ObjectId, Shape,
    TenantId, few, limits::MAX_EXTENTS, mount::CopyId,
};

use crate::{
    ClockCommand, DiskCommand, LegacyCommand, ObjectCommand, PinCommand, TenantCommand, TermCommand, WitnessCommand,
    run_name,
};

/// The newest version of a snapshot's contents. Releases have written 1, 2, 3 and 7 to 11, and that of 7 marks
/// most of its log entries as 6.
pub const FORMAT_VERSION: u8 = 12;
/// That of snapshots at the first level, and of log entries at any. A later level's commands are told apart by their tags.
pub const FIRST_LEVEL_VERSION: u8 = 10;

/// A key, with the tenant that it was asked for by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Name {
    pub tenant: TenantId,
    pub key: KeyDigest,
}

/// Makes [`Command`] of its topics. A command is stored as a tag and its fields, and no two topics share a tag.
macro_rules! topics {
    ($($topic:ident($commands:ty)),*) => {
        #[derive(Clone, Debug, PartialEq)]
        pub enum Command {
            $($topic($commands)),*
        }

        impl BorshSerialize for Command {
            fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
                match self {
                    $(Self::$topic(command) => command.serialize(out)),*
                }
            }
        }

        impl BorshDeserialize for Command {
            fn deserialize_reader<R: io::Read>(input: &mut R) -> io::Result<Self> {
                let tag = u8::deserialize_reader(input)?;
                $(if <$commands>::TAGS.contains(&tag) {
                    return <$commands>::deserialize_variant(input, tag).map(Self::$topic);
                })*
                Err(io::Error::new(io::ErrorKind::InvalidData, format!("the log holds an unknown command, {tag}")))
            }
        }

        #[test]
        fn each_tag_belongs_to_the_one_topic_that_reads_it() {
            for tag in 0..=u8::MAX {
                let topics = [$((<$commands>::TAGS.contains(&tag), <$commands>::deserialize_variant(&mut io::repeat(0), tag).is_ok())),*];
                assert!(topics.iter().all(|(lists, reads)| lists == reads), "{tag}");
                assert!(topics.iter().filter(|(lists, _)| *lists).count() <= 1, "{tag}");
            }
        }
    };
}

topics!(
    Object(ObjectCommand),
    Disk(DiskCommand),
    Tenant(TenantCommand),
    Clock(ClockCommand),
    Pin(PinCommand),
    Term(TermCommand),
    Witness(WitnessCommand),
    Legacy(LegacyCommand)
);

/// How far other clocks are ahead of the catalog's, in milliseconds. A new primary tells the time by them.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ClockLeads {
    /// At most.
    pub wall_ms: i64,
    /// A sole master's machine's uptime, with the id of that boot.
    pub uptime_ms: Option<(u128, i64)>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Save {
    pub tenant: TenantId,
    /// Of its first block.
    pub identity: Identity,
    /// Of all its blocks, or none if it has only one.
    pub run_keys: Vec<KeyDigest>,
    /// The hidden or expired objects whose blocks this one may replace.
    pub replaces: Few<ObjectId>,
    pub places: Few<Allocation>,
    pub hint: PolicyHint,
    pub terms: StorageOptions,
}

impl BorshSerialize for Save {
    fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
        (self.tenant, self.identity).serialize(out)?;
        match self.run_keys.split_first() {
            None => self.replaces.first().serialize(out)?,
            Some((_, later)) => (Self::SEVERAL_BLOCKS, &self.replaces[..], later).serialize(out)?,
        }
        (&self.places[..], self.hint, self.terms).serialize(out)
    }
}

impl BorshDeserialize for Save {
    fn deserialize_reader<R: io::Read>(input: &mut R) -> io::Result<Self> {
        let (tenant, identity): (_, Identity) = BorshDeserialize::deserialize_reader(input)?;
        let impossible = || io::Error::new(io::ErrorKind::InvalidData, "the log holds an impossible save");
        let (mut replaces, mut run_keys) = (Few::new(), Vec::new());
        match u8::deserialize_reader(input)? {
            0 => {}
            1 => replaces.push(ObjectId::deserialize_reader(input)?),
            Self::SEVERAL_BLOCKS => {
                replaces = few::read(input)?;
                let later =
                    Some(u32::deserialize_reader(input)? as usize).filter(|it| (1..MAX_RUN_BLOCKS).contains(it));
                run_keys = vec![identity.key; 1 + later.ok_or_else(impossible)?];
                run_keys[1..].iter_mut().try_for_each(|key| input.read_exact(&mut key.0))?;
            }
            _ => return Err(impossible()),
        }
        let (places, (hint, terms)) = (few::read(input)?, BorshDeserialize::deserialize_reader(input)?);
        Ok(Self { tenant, identity, run_keys, replaces, places, hint, terms })
    }
}

/// What the eviction policy should know of a new object. The catalog only passes it on.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct PolicyHint {
    pub rank: u32,
    /// The block before this one in its prefix.
    pub parent: Option<KeyDigest>,
}

/// What the writer asked for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StorageOptions {
    /// Zero for never.
    pub expires_unix_s: u32,
    /// The time to live that a renewal starts again, or zero if none may. Since [`Level::ONE_HISTORY`](kvkeep_protocol::Level::ONE_HISTORY).
    pub renews_for_s: u32,
    pub copies: u8,
    /// Only earlier releases stored this. A pin is now a [`PinCommand::Pin`].
    pub pinned: bool,
}

impl BorshSerialize for StorageOptions {
    fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
        let flags = u8::from(self.pinned) | if self.renews_for_s == 0 { 0 } else { Self::RENEWABLE };
        (self.expires_unix_s, self.copies, flags).serialize(out)?;
        if self.renews_for_s == 0 { Ok(()) } else { self.renews_for_s.serialize(out) }
    }
}

impl BorshDeserialize for StorageOptions {
    #[inline]
    fn deserialize_reader<R: io::Read>(input: &mut R) -> io::Result<Self> {
        let (expires_unix_s, copies, flags): (_, _, u8) = BorshDeserialize::deserialize_reader(input)?;
        if flags > Self::RENEWABLE | 1 {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "an object has options that are not known"));
        }
        let renews_for_s = if flags & Self::RENEWABLE == 0 { 0 } else { u32::deserialize_reader(input)? };
        Ok(Self { expires_unix_s, renews_for_s, copies, pinned: flags & 1 != 0 })
    }
}

impl StorageOptions {
    /// A flag in the byte that holds `pinned`. It says that `renews_for_s` follows.
    const RENEWABLE: u8 = 2;

    pub fn expired(self, unix_s: u32) -> bool {
        self.expires_unix_s != 0 && self.expires_unix_s <= unix_s
    }
}

/// Where one copy was granted.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Allocation {
    pub namespace: NamespaceId,
    pub mount: MountGeneration,
    pub generation: ExtentGeneration,
    #[borsh(serialize_with = "few::write", deserialize_with = "few::read")]
    pub extents: Few<Extent>,
}

impl Allocation {
    pub fn footprint(&self) -> u64 {
        total_length(&self.extents)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct CopyName {
    pub name: Name,
    pub copy: CopyId,
}

/// Why a copy goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Cause {
    Evicted,
    /// Removed, purged, replaced or past its time to live.
    Removed,
    /// The instance with this generation does not have it. Void once another has mounted, since that one may.
    Lost(MountGeneration),
    /// Its record overlaps another or lies out of bounds.
    Corrupt,
    Forgotten,
    /// [`Cause::Surplus`] in a version 1 log, where every other copy counted.
    SurplusV1,
    /// [`Cause::Surplus`] in a log of version 2 or 3, where a lent disk's copy counted in place of a node's.
    SurplusV3,
    /// More than were asked for. Void unless [`Catalog::is_surplus`](crate::Catalog::is_surplus).
    Surplus,
    /// Moved to this disk, since version 6. Void unless that has a copy which can be read.
    MovedTo(NamespaceId),
    /// Its disk is being drained, since version 12. Void unless it is still [damaged](crate::Absence::Damaged).
    Damaged,
}

impl Command {
    /// Calls `visit` with each key that this command saves, hides or removes by name.
    pub fn names(&self, mut visit: impl FnMut(Name)) {
        match self {
            Command::Object(ObjectCommand::Save(save)) => {
                save.keys().iter().for_each(|&key| visit(Name { tenant: save.tenant, key }));
                save.run_keys.first().into_iter().for_each(|_| visit(save.name()));
            }
            Command::Object(ObjectCommand::Remove { name, .. })
            | Command::Legacy(LegacyCommand::YieldRoom { copy: CopyName { name, .. }, .. }) => visit(*name),
            Command::Object(ObjectCommand::Drop { copies, .. })
            | Command::Disk(DiskCommand::SetAbsence { copies, .. }) => {
                copies.iter().for_each(|named| visit(named.name))
            }
            _ => {}
        }
    }

    /// About how many records it touches.
    pub fn weight(&self) -> usize {
        match self {
            Command::Object(ObjectCommand::Drop { copies, .. })
            | Command::Disk(DiskCommand::SetAbsence { copies, .. }) => copies.len().max(1),
            Command::Object(ObjectCommand::Save(save)) => save.keys().len().min(4),
            Command::Object(ObjectCommand::Renew { objects, .. }) => objects.len().max(1),
            Command::Pin(PinCommand::Used { chain, .. }) => chain.len().max(1),
            _ => 1,
        }
    }

    /// Appends this command to a log entry: a version byte, then commands back to back.
    pub fn append_to(&self, entry: &mut Vec<u8>) {
        append(self, entry);
    }

    /// An entry's commands, one at a time. Stop at an error.
    pub fn read_entry(mut entry: &[u8]) -> io::Result<impl Iterator<Item = io::Result<Command>>> {
        check_version(u8::deserialize(&mut entry)?, "log entry")?;
        Ok(std::iter::from_fn(move || (!entry.is_empty()).then(|| Command::deserialize(&mut entry))))
    }

    pub fn decode_entry(entry: &[u8]) -> io::Result<Vec<Command>> {
        Self::read_entry(entry)?.collect()
    }
}

impl Save {
    /// Where [`ObjectCommand::Save`] stands among the variants.
    const VARIANT: u8 = 6;
    /// Stands where a run of one says whether it replaces an object.
    const SEVERAL_BLOCKS: u8 = 2;

    pub fn keys(&self) -> &[KeyDigest] {
        if self.run_keys.is_empty() { std::slice::from_ref(&self.identity.key) } else { &self.run_keys }
    }

    pub fn shape(&self) -> Shape {
        Shape { block_size: self.identity.size, blocks: self.keys().len() as u16 }
    }

    /// What its records will be kept under.
    pub fn name(&self) -> Name {
        let key = if self.run_keys.is_empty() { self.identity.key } else { run_name(self.identity.object) };
        Name { tenant: self.tenant, key }
    }

    /// Bytes of disk for each copy.
    pub fn footprint(&self) -> u64 {
        self.places.first().map_or(0, Allocation::footprint)
    }

    /// Appends a [`ObjectCommand::Save`] of this to a log entry, without a copy.
    pub fn append_to(&self, entry: &mut Vec<u8>) {
        append(&(Self::VARIANT, self), entry);
    }
}

/// Whether the extents are one copy's worth, in a form that a record can hold.
pub(crate) fn well_formed(shape: Shape, extents: &[Extent]) -> bool {
    shape.is_valid() && extents.len() <= MAX_EXTENTS && shape.is_footprint(total_length(extents))
}

pub(crate) fn total_length(extents: &[Extent]) -> u64 {
    extents.iter().fold(0, |sum, extent| sum.saturating_add(extent.length))
}

fn append(command: &impl BorshSerialize, entry: &mut Vec<u8>) {
    if entry.is_empty() {
        entry.push(FIRST_LEVEL_VERSION);
    }
    command.serialize(entry).expect("writing to memory cannot fail");
}

pub(crate) fn check_version(version: u8, what: &str) -> io::Result<()> {
    if matches!(version, 1..=3 | 6..=FORMAT_VERSION) || cfg!(feature = "next-release") && version == FORMAT_VERSION + 1
    {
        return Ok(());
    }
    let message = if version > FORMAT_VERSION {
        format!("{what} has format version {version}, which this kvkeep does not support; install the later release")
    } else {
        format!("{what} has format version {version}, and this kvkeep reads versions 1 to 3 and 6 to {FORMAT_VERSION}")
    };
    Err(io::Error::new(io::ErrorKind::Unsupported, message))
}
