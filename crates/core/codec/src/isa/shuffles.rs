//! Byte shuffles that pack and spread 8 lanes, for instruction sets that have no instruction for it.
//!
//! Each table is indexed by 8 bits of a mask. Byte `i` of an entry says which byte of the source goes to place `i`.

/// Stands for no byte. Shuffles give zero for it, also after 8 is added.
const NONE: u8 = 0x80;

pub static COMPRESS: [[u8; 8]; 256] = tables().0;
pub static EXPAND: [[u8; 8]; 256] = tables().1;

const fn tables() -> ([[u8; 8]; 256], [[u8; 8]; 256]) {
    let (mut compress, mut expand) = ([[NONE; 8]; 256], [[NONE; 8]; 256]);
    let mut entry = 0usize;
    while entry < 256 * 8 {
        let (mask, lane) = (entry / 8, entry % 8);
        if mask >> lane & 1 == 1 {
            let place = (mask & ((1 << lane) - 1)).count_ones() as usize;
            compress[mask][place] = lane as u8;
            expand[mask][lane] = place as u8;
        }
        entry += 1;
    }
    (compress, expand)
}

/// For each 8 lanes: their bits of `mask`, and how many bits are set before them, which is at most 56.
#[inline(always)]
pub fn eighths(mask: u64) -> [(usize, usize); 8] {
    let mut eighths = [(0, 0); 8];
    let mut before = 0;
    for (eighth, bits) in eighths.iter_mut().zip(mask.to_le_bytes()) {
        *eighth = (bits.into(), before);
        before += bits.count_ones() as usize;
    }
    eighths
}
