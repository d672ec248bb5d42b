//! `kvkeep._native`: arguments in, answers out. The public classes and their documentation are in `python/kvkeep`.
//!
//! None of the client's own threads ever takes the GIL.

mod buffers;
mod client;
mod errors;
mod nans;
mod queue;
mod request;
mod tensors;

#[pyo3::pymodule]
mod _native {
    use pyo3::{exceptions::PyValueError, prelude::*};

    #[pymodule_export]
    use crate::{
        buffers::{Span, copy_of, size_of},
        client::{Client, Location, Prefix},
        nans::holds_nan,
        queue::{Call, Queue},
    };

    #[pymodule_export]
    const MAX_KEY_BYTES: usize = kvkeep::limits::MAX_KEY_BYTES;
    #[pymodule_export]
    const MAX_OBJECT_BYTES: u64 = kvkeep::limits::MAX_OBJECT_BYTES;
    #[pymodule_export]
    #[allow(non_upper_case_globals)]
    const __version__: &str = env!("CARGO_PKG_VERSION");
    #[pymodule_export]
    #[allow(non_upper_case_globals)]
    const __commit__: &str = kvkeep_version::COMMIT;

    /// Bytes, from a size as the command line takes it.
    #[pyfunction]
    fn parse_size(text: &str) -> PyResult<u64> {
        kvkeep_units::parse_size(text).map_err(PyValueError::new_err)
    }
}
