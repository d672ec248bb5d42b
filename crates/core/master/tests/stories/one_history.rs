//! A cluster goes on only when its masters and witnesses prove that nothing was lost.
