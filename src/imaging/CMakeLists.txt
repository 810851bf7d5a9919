find_package(PNG REQUIRED)
find_package(JPEG REQUIRED)
pkg_check_modules(EXIF REQUIRED IMPORTED_TARGET GLOBAL libexif)
pkg_check_modules(CODECS REQUIRED IMPORTED_TARGET GLOBAL charls libopenjp2 libtiff-4 libzstd)
pkg_check_modules(PANGO REQUIRED IMPORTED_TARGET GLOBAL pangocairo glib-2.0)
pkg_check_modules(SECCOMP REQUIRED IMPORTED_TARGET GLOBAL libseccomp)

# GDCM's builds of libjpeg read 12-bit and lossless streams. Its CMake package would also demand its tools and bindings.
find_path(GDCM_INCLUDE_DIRECTORY gdcmjpeg/12/jpeglib.h PATH_SUFFIXES gdcm-3.0 REQUIRED)
include_directories(SYSTEM ${GDCM_INCLUDE_DIRECTORY})

# A fused multiply-add would change the resize coefficients on some CPUs.
add_compile_options(-ffp-contract=off)
twinfer_add_module(imaging NO_UNITY_BUILD
                   LIBRARIES twinfer_ring PNG::PNG JPEG::JPEG PkgConfig::EXIF gdcmjpeg12 gdcmjpeg16
                   PkgConfig::CODECS PkgConfig::SECCOMP dcmdata oflog ofstd absl::strings nlohmann_json::nlohmann_json
                   TEST_LIBRARIES twinfer_base_testing)
target_link_libraries(twinfer_imaging PRIVATE PkgConfig::PANGO)
