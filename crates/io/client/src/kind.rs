//! The kinds of call. Bindings name one by its text, such as `load_prefix`.

use std::str::FromStr;

use crate::Error;

/// What an [`Operation`](crate::Operation) does. Each means what the [`Client`](crate::Client) method of its name does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Kind {
    Get,
    LoadPrefix,
    Put,
    SavePrefix,
    Exists,
    ExistsLocally,
    MatchPrefix,
    Origins,
    /// As `Origins`, with none after the first gap.
    PrefixOrigins,
    Prefetch,
    Remove,
    Locate,
    ReadInto,
    LocatePrefix,
    ReadPrefix,
    /// Its prefix is read with `ReadPrefix`.
    OpenLoad,
    Choose,
    /// As `Exists`, for a binding's get that needs buffers of those sizes. It ends when the get would.
    #[doc(hidden)]
    Sizes,
    /// The second half of a get that began with `Locate`. It asks the node at once, and a key that has been replaced since is
    /// no miss. `ReadInto` is for a location that has been held.
    #[doc(hidden)]
    FinishGet,
}

impl Kind {
    /// Whether the call writes to its buffers.
    pub fn fills_buffers(self) -> bool {
        matches!(self, Self::Get | Self::LoadPrefix | Self::ReadInto | Self::ReadPrefix | Self::FinishGet)
    }

    /// Whether the call gives a [`Prefix`](crate::Prefix).
    pub fn finds_prefix(self) -> bool {
        matches!(self, Self::LocatePrefix | Self::OpenLoad)
    }

    /// Whether the call stores its buffers.
    pub fn stores_buffers(self) -> bool {
        matches!(self, Self::Put | Self::SavePrefix)
    }
}

impl FromStr for Kind {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self, Error> {
        Ok(match name {
            "get" => Self::Get,
            "load_prefix" => Self::LoadPrefix,
            "put" => Self::Put,
            "save_prefix" => Self::SavePrefix,
            "exists" => Self::Exists,
            "exists_locally" => Self::ExistsLocally,
            "match_prefix" => Self::MatchPrefix,
            "origins" => Self::Origins,
            "prefix_origins" => Self::PrefixOrigins,
            "prefetch" => Self::Prefetch,
            "remove" => Self::Remove,
            "locate" => Self::Locate,
            "read_into" => Self::ReadInto,
            "locate_prefix" => Self::LocatePrefix,
            "read_prefix" => Self::ReadPrefix,
            "choose" => Self::Choose,
            "open_load" => Self::OpenLoad,
            "sizes" => Self::Sizes,
            _ => return Err(Error::Argument(format!("there is no call named {name:?}"))),
        })
    }
}
