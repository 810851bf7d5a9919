find_package(PNG REQUIRED)
find_package(JPEG REQUIRED)
pkg_check_modules(EXIF REQUIRED IMPORTED_TARGET GLOBAL libexif)

# A fused multiply-add would change the resize coefficients on some CPUs.
add_compile_options(-ffp-contract=off)
twinfer_add_module(imaging LIBRARIES twinfer_base PNG::PNG JPEG::JPEG PkgConfig::EXIF
                   TEST_LIBRARIES twinfer_base_testing)
