//! What the snapshots of earlier releases hold in another form. Versions 4 and 5 were in no release, and are not read.

use std::io::{self, Read};

use borsh::BorshDeserialize;
use kvkeep_protocol::Shape;

use super::witnesses::read_doubts;
use crate::{
    ClockLeads,
    absence::Absences,
    image::{Additions, Header},
    load::Preamble,
    section::{Row, Section},
};

/// The first version whose sections are packed.
pub(crate) const PACKED_SECTIONS: u8 = 3;

/// Reads a part that was added in some version, if this snapshot `has` it.
pub(crate) fn read_if<T: BorshDeserialize + Default>(has: bool, input: &mut impl Read) -> io::Result<T> {
    if has { T::deserialize_reader(input) } else { Ok(T::default()) }
}

/// Reads what follows the version.
pub(crate) fn read_preamble(input: &mut impl Read, version: u8) -> io::Result<Preamble> {
    let header = Header::deserialize_reader(input)?;
    let additions: Additions = read_if(version >= 2, input)?;
    let doubts = read_doubts(input, version)?;
    let evicted = read_if(version >= 3, input)?;
    let clock_leads = match version {
        ..=3 => ClockLeads::from_whole_seconds(read_if(version == 3, input)?),
        _ => ClockLeads::deserialize_reader(input)?,
    };
    let absences = Absences(std::sync::Arc::new(read_if(version >= 6, input)?));
    let given_up = read_if(version >= 6, input)?;
    let _awaits_upgrade: bool = read_if(version >= 7, input)?;
    let (adopted_in, labels, levels, old_pins, former_tenants, pins) = Default::default();
    Ok(Preamble {
        version,
        header,
        additions,
        doubts,
        evicted,
        clock_leads,
        absences,
        given_up,
        adopted_in,
        labels,
        levels,
        keep_time_s: 0,
        extras: Default::default(),
        shortfall: Default::default(),
        groups: Default::default(),
        key_spaces: Default::default(),
        old_pins,
        former_tenants,
        pins,
    })
}

/// Reads what follows the count of rows.
pub(crate) fn read_plain_section(input: &mut impl Read, rows: u32) -> io::Result<Section> {
    (0..rows).map(|_| Row::deserialize_reader(input)).collect::<io::Result<_>>().map(Section::Plain)
}

pub(crate) fn read_lone_shape(input: &mut impl Read) -> io::Result<Shape> {
    u64::deserialize_reader(input).map(Shape::lone)
}

impl ClockLeads {
    /// Rounding could leave such a lead two seconds short.
    pub(super) fn from_whole_seconds(wall_s: i64) -> Self {
        Self { wall_ms: wall_s.saturating_add(2).saturating_mul(1000), uptime_ms: None }
    }
}
