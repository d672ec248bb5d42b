//! Decodes one connection's messages, and passes over the notices that only a later release knows.

use std::{io, mem};

use kvkeep_protocol::{
    frame::{self, FrameError},
    wire::{Error, Wire},
};

use crate::error::bad_frame;

#[derive(Default)]
pub(crate) struct Decoder {
    has_ignored: bool,
}

impl Decoder {
    pub fn decode<M: Wire>(&mut self, body: &[u8]) -> io::Result<Option<M>> {
        match frame::decode(body) {
            Ok(message) => Ok(Some(message)),
            Err(error) => self.pass_over(error).map(|()| None),
        }
    }

    #[cold]
    fn pass_over(&mut self, error: FrameError) -> io::Result<()> {
        match error {
            FrameError::Unreadable(Error::Unknown { may_ignore: true, .. }) => {
                if !mem::replace(&mut self.has_ignored, true) {
                    tracing::info!("ignoring a message: {error}");
                }
                return Ok(());
            }
            FrameError::Unreadable(Error::Unknown { .. }) => tracing::warn!("closing a connection: {error}"),
            _ => {}
        }
        Err(bad_frame(error))
    }
}
